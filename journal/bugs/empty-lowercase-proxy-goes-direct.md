# Proxy variables were not read as curl reads them

- **Found by** an independent tester of the clients, a model.
- **How it showed.** An empty `https_proxy` hid `HTTPS_PROXY`, `NO_PROXY=a,*` went around the proxy, and a `\` or `^` in the credentials was refused.
- **Cause.** Only an unset variable gave way, and the rest was left to a stricter library.
- **Fix.** Empty counts as unset, credentials are escaped first, blanks part names, and `*` counts only alone.
- **Test.** `proxy_variables_are_read_as_curl_reads_them` in `crates/cli/tests/commands/routes.rs`.
- **Cost.** None.
