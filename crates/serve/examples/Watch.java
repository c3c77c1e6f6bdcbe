import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.*;
import java.net.*;

/** Prints each event of a query once, and resumes whenever the connection breaks. */
public class Watch {
    public static void main(String[] args) throws Exception {
        URL url = URI.create(args[0] + "/watch?q=" + URLEncoder.encode(args[1], UTF_8)).toURL();
        for (String lastId = ""; ; Thread.sleep(1000)) {
            HttpURLConnection http = (HttpURLConnection) url.openConnection();
            http.setRequestProperty("Last-Event-ID", lastId);
            http.setConnectTimeout(5_000);
            http.setReadTimeout(15_000);
            try {
                int status = http.getResponseCode();
                if (status == 204) return; // A fixed interval has had its last result.
                if (status / 100 == 4) {
                    throw new IllegalArgumentException(new String(http.getErrorStream().readAllBytes(), UTF_8));
                }
                BufferedReader lines = new BufferedReader(new InputStreamReader(http.getInputStream(), UTF_8));
                String id = lastId, data = null;
                for (String line; (line = lines.readLine()) != null; ) {
                    if (line.startsWith("id: ")) id = line.substring(4);
                    if (line.startsWith("data: ")) data = line.substring(6);
                    if (line.isEmpty()) { // Only now is the event whole.
                        if (data != null) System.out.println(data);
                        lastId = id;
                        data = null;
                    }
                }
            } catch (IOException error) {
                System.err.println("no fresh results: " + error);
            } finally {
                http.disconnect();
            }
        }
    }
}
