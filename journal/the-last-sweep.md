# The last sweep before 0.8.0

Fresh simulator seeds, the black-box cases and the harnesses of restores were run once more, by a model.
