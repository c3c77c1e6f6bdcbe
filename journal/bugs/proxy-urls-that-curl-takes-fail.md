# Some proxy URLs that curl takes never connected

- **Found by** an independent model tester of unusual networks.
- **How it showed.** Every dial failed with `SOCKS5://HOST`, and with `socks5h://USER@HOST`.
- **Cause.** The scheme was compared by letter case. The SOCKS library refuses an empty password, as RFC 1929 does.
- **Fix.** The scheme is read in any case, and the SOCKS client is fast-socks5's, which takes an empty password.
- **Test.** `all_proxy_names_an_http_or_socks_proxy_unless_https_proxy_does` and `a_socks_user_needs_no_password` in cli/tests/commands/routes.rs.
- **Rejected.** By its source, hyper-util's SOCKS client takes one too, but offers a proxy only one way to log in, which would break URLs that work now.
- **Cost.** Two more crates to build, and a second version of socket2.
