# No output shows a secret

**The problem.** A token in a relay's URL was printed with every result. To find the rest of that kind, a test gave each of four files of keys, whole and damaged, to nine commands that read a file. Forty runs printed key material.
Two of the readers were documented never to quote the file. They printed only the parser's message, which quotes a string of the wrong type.

| Option | Verdict |
|---|---|
| Mend each message | That is how those two readers came about |
| Filter everything that looks like a key out of standard error | Digests and stream names look the same, and users need them. It does nothing for the libraries |
| A type for addresses that cannot be printed | The soundest, but it changes every event and every relay table. Not built |
| **One module, `core::secret`, through which addresses and files are quoted** | URLs are hidden where events and statistics leave the subscriber, so all clients get it, and again on the command's standard error. Files are parsed by one function whose error keeps only a line number and a cleaned message |

The path of a URL is hidden with its query, since some gateways put the key there. So two relays that differ only in their paths look alike in events. A short hash would tell them apart, and would also let a weak token be guessed offline.

Standard output is not filtered, and neither is the query that `verify` names: a symbol may look like a URL, and must be shown as it is. The WebSocket library's handshake can log its request, so that log is always off. The command of `--exec` is never quoted.
Help shows two environment variables, and both are about logging.
