import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import javax.crypto.Cipher;
import javax.crypto.KeyGenerator;
import javax.crypto.SecretKey;
import mobile.*;

/** Uses the generated Java as an app would. Arguments: a server list, and a folder to work in. */
public class Drive {
    static final byte[] PASSPHRASE = "correct horse".getBytes(UTF_8);
    static final String PASSWORD = "pässwörd 🔑";

    static final BlockingQueue<byte[]> pushes = new LinkedBlockingQueue<>();
    static String folder, pushServer;

    /** Plays the platform's keystore. */
    record Chip(SecretKey key) implements Keystore {
        public byte[] wrap(byte[] secret) throws Exception { return run(Cipher.ENCRYPT_MODE, secret); }

        public byte[] unwrap(byte[] wrapped) throws Exception { return run(Cipher.DECRYPT_MODE, wrapped); }

        byte[] run(int mode, byte[] data) throws Exception {
            Cipher cipher = Cipher.getInstance("AES/KW/NoPadding");
            cipher.init(mode, key);
            return cipher.doFinal(data);
        }
    }

    public static void main(String[] args) {
        try {
            folder = args[1];
            startPushServer();
            run(Files.readAllBytes(Path.of(args[0])));
        } catch (Throwable failure) {
            failure.printStackTrace();
            System.exit(1);
        }
        System.out.println("driven from Java " + Runtime.version().feature());
        System.exit(0);
    }

    static void run(byte[] servers) throws Exception {
        Created created = Mobile.create(options("laptop"), "laptop", PASSPHRASE, servers);
        Vault laptop = created.getVault();
        laptop.connect();
        Options options = options("phone");
        Vault phone = pair(laptop, options);
        editAndListen(laptop, phone);
        attach(laptop, phone);

        byte[] key = phone.makeUnlockKey();
        phone.subscribe(pushServer + "/phone", null, null);
        laptop.waitSynced(task(), laptop.put(change("mail", "one")));
        phone.waitSynced(task(), phone.put(change("mail", "two")));
        phone.close();
        pushes.clear();
        String edit = laptop.put(change("bank", "pushed"));
        check(Mobile.receivePush(task(), options, pushes.poll(30, SECONDS)), "the push brought nothing");
        laptop.waitSynced(task(), edit);

        expectCode("keystore", () -> Mobile.open(options("phone")));
        Vault again = Mobile.open(options);
        expectCode("locked", () -> again.get("bank"));
        Reader autofill = Mobile.openReader(task(), options);
        autofill.unlockWithKey(key);
        expect(autofill.get("bank"), "\"password\":\"pushed\"");
        expect(laptop.status(), "\"version\":\"Drive 1.0\"");
        expect(laptop.findings(), "\"kind\":\"membership\"");
        recover(laptop, created.getPaperKey());
        again.close();
        laptop.close();
    }

    static Vault pair(Vault laptop, Options options) throws Exception {
        Invitation invitation = laptop.invite();
        CompletableFuture<String> shown = new CompletableFuture<>();
        FutureTask<String> sponsor = new FutureTask<>(
            () -> invitation.await(task(), (name, check, returning) -> check.equals(shown.join())));
        new Thread(sponsor).start();
        Vault phone = Mobile.join(task(), options, "phone", PASSPHRASE, null, invitation.code(),
            (check, missing, brought) -> shown.complete(check));
        expect(sponsor.get(), "\"name\":\"phone\"");
        return phone;
    }

    static void editAndListen(Vault laptop, Vault phone) throws Exception {
        CompletableFuture<String> changed = new CompletableFuture<>(), ended = new CompletableFuture<>();
        Task listening = new Task(0);
        expect(phone.list(false), "[]");
        phone.events(listening, new EventListener() {
            public void onEvent(String event) {
                if (event.contains("\"changed\"")) changed.complete(event);
            }

            public void onEnd() { ended.complete(""); }
        });
        laptop.waitSynced(task(), laptop.put(change("bank", PASSWORD)));
        expect(changed.get(30, SECONDS), "\"paths\":[\"bank\"]");
        expect(phone.get("bank"), PASSWORD);
        expect(laptop.get("bank"), "\"sync\":\"synced\"");
        expectCode("not-found", () -> phone.get("nothing"));
        listening.cancel();
        ended.get(30, SECONDS);
    }

    static void attach(Vault laptop, Vault phone) throws Exception {
        byte[] file = new byte[700_000];
        new Random(1).nextBytes(file);
        phone.waitSynced(task(), phone.attach("bank", "card", new ByteArrayInputStream(file)::readNBytes));
        ByteArrayOutputStream read = new ByteArrayOutputStream();
        laptop.readAttachment("bank", "card", read::write);
        check(Arrays.equals(file, read.toByteArray()), "the attachment differs");
    }

    static void recover(Vault laptop, String paperKey) throws Exception {
        ByteArrayOutputStream backup = new ByteArrayOutputStream();
        laptop.backup(backup::write);
        Source from = new ByteArrayInputStream(backup.toByteArray())::readNBytes;
        Options options = options("recovered");
        StringBuffer origin = new StringBuffer();
        options.setBackupChecker(origin::append);
        options.setKeep("laptop\nphone");
        Vault recovered = Mobile.recover(options, paperKey, "recovered", PASSPHRASE, true, from);
        expect(origin.toString(), "\"Device\":\"laptop\"");
        expect(recovered.get("mail"), "\"password\":\"two\"");
        recovered.close();
    }

    static void startPushServer() throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            pushes.add(exchange.getRequestBody().readAllBytes());
            exchange.sendResponseHeaders(201, -1);
        });
        server.start();
        pushServer = "http://127.0.0.1:" + server.getAddress().getPort();
    }

    /** Each call has a keystore with another key. */
    static Options options(String device) throws Exception {
        Options options = new Options(folder + "/" + device, folder + "/state");
        options.setKeystore(new Chip(KeyGenerator.getInstance("AES").generateKey()));
        options.setVersion("Drive 1.0");
        options.setNoDiscovery(true);
        options.setNoPunching(true);
        options.setPushServers(pushServer);
        return options;
    }

    static Task task() { return new Task(30_000); }

    static String change(String path, String password) {
        return "[{\"path\": \"%s\", \"set\": {\"password\": \"%s\"}}]".formatted(path, password);
    }

    static void check(boolean holds, String otherwise) {
        if (!holds) throw new AssertionError(otherwise);
    }

    static void expect(String json, String part) { check(json.contains(part), json + " lacks " + part); }

    static void expectCode(String code, Callable<Object> call) {
        try {
            call.call();
        } catch (Exception failure) {
            check(Mobile.errorCode(failure).equals(code), failure + " is not " + code);
            return;
        }
        throw new AssertionError("no error, where " + code + " was due");
    }
}
