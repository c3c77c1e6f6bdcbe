# Subscribers hung at a relay behind Caddy or Traefik

- **Found by** an independent model tester of the connectors.
- **How it showed.** Given `host:port`, 16 to 19 of 20 had no result after 20 s.
- **Cause.** A web server is noticed by its answer, and Go's answers only after a whole line.
- **Fix.** The first request is followed by a Drop of an id that no query has, and whose last byte is a line end. Relays of 0.2.0 ignore it too.
- **Test.** `a_web_server_that_answers_only_after_a_whole_line_is_noticed_at_once`.
- **Cost.** Seven bytes a connection.
