// Package firefox lets tests drive a headless Firefox by WebDriver BiDi. It works on Linux only.
package firefox
