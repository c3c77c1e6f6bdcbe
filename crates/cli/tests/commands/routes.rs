//! The ways to a relay: by name, through a proxy or a web server, and by preference.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver};
use std::thread;

use tickproof_lab::cluster::Node;

use crate::support::{Network, Run, command, results};

const COUNT: &str = "SELECT count FROM trades WINDOW 1s";

/// Serves until the test ends. `greet` reads a connection's start, and gives the relay to join it to, if any.
fn serve(greet: impl Fn(&mut BufReader<TcpStream>) -> Option<String> + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten().map(BufReader::new) {
            let Some(mut relay) = greet(&mut client).and_then(|relay| TcpStream::connect(relay).ok()) else {
                // Closing with bytes unread would reset the connection, and lose the answer.
                thread::spawn(move || io::copy(&mut client, &mut io::sink()));
                continue;
            };
            let (mut from_relay, mut to_client) =
                (relay.try_clone().unwrap(), client.get_ref().try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from_relay, &mut to_client));
            thread::spawn(move || io::copy(&mut client, &mut relay));
        }
    });
    address
}

/// A proxy for `desk:s@cret`, which knows `relay` as `relay.test:1`, and tells of each tunnel that it is asked for.
fn proxy(relay: String) -> (String, Receiver<String>) {
    let (tell, asked) = mpsc::channel();
    let address = serve(move |client| {
        let head = Vec::from_iter(client.lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
        let is_allowed = head.contains(&"Proxy-Authorization: Basic ZGVzazpzQGNyZXQ=".into());
        tell.send(head.first()?.clone()).ok()?;
        let status = if is_allowed { "200 OK" } else { "407 Who are you" };
        write!(client.get_mut(), "HTTP/1.1 {status}\r\n\r\n").ok()?;
        is_allowed.then(|| relay.clone())
    });
    (address, asked)
}

fn watch(network: &Network, flags: &[&str], environment: &[(&str, &str)]) -> Run {
    let args = [&["watch", "--feed", "feed.toml", "--json", COUNT], flags].concat();
    let mut command = command(network.dir(), &args);
    Run::start(
        command
            .env_remove("https_proxy")
            .env_remove("all_proxy")
            .env_remove("no_proxy")
            .envs(environment.iter().copied()),
    )
}

#[track_caller]
fn assert_served(network: &Network, relay: &str, environment: &[(&str, &str)]) {
    let events = watch(network, &["--count", "5", "--relay", relay], environment).succeeds().events();
    assert_eq!(results(&events, 0).len(), 5);
    assert!(events.iter().all(|event| event["event"] != "rejected"), "{events:?}");
}

#[test]
fn a_relay_is_reached_by_name_as_a_websocket_and_behind_a_web_server() {
    let network = Network::start(1);
    let relay = network.relay(0);
    assert_served(&network, &relay.replace("127.0.0.1", "localhost"), &[]);
    assert_served(&network, &format!("ws://{relay}/"), &[]);
    let front = serve(move |client| {
        if client.fill_buf().ok()?.starts_with(b"GET ") {
            return Some(relay.clone());
        }
        client.get_mut().write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").ok().and(None)
    });
    assert_served(&network, &front, &[]);
}

/// Go's does that, and so Caddy and Traefik. A request's nonce may hold a line end by chance, but hardly each time.
#[test]
#[ignore = "long"]
fn a_web_server_that_answers_only_after_a_whole_line_is_noticed_at_once() {
    let network = Network::start(1);
    let relay = network.relay(0);
    let front = serve(move |client| {
        if client.fill_buf().ok()?.starts_with(b"GET ") {
            return Some(relay.clone());
        }
        assert!(client.fill_buf().ok()?.contains(&b'\n'), "it would wait for ever");
        client.get_mut().write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").ok().and(None)
    });
    (0..4).for_each(|_| assert_served(&network, &front, &[]));
}

#[test]
#[ignore = "long"]
fn a_proxy_is_used_unless_the_relay_is_exempt() {
    let network = Network::start(1);
    let (address, asked) = proxy(network.relay(0));
    let url = format!("http://desk:s%40cret@{address}");
    assert_served(
        &network,
        &network.relay(0),
        &[("HTTPS_PROXY", &url), ("NO_PROXY", "example.com,127.0.0.0/8")],
    );
    assert_eq!(asked.try_iter().count(), 0);
    assert_served(
        &network,
        &network.relay(0),
        &[("HTTPS_PROXY", "socks://127.0.0.1:1"), ("NO_PROXY", "127.0.0.1")],
    );
    assert_served(&network, "relay.test:1", &[("HTTPS_PROXY", &url), ("NO_PROXY", "")]);
    assert_eq!(asked.try_recv().unwrap(), "CONNECT relay.test:1 HTTP/1.1");

    for (proxy, cause) in [(&*address, "status 407"), ("socks4://127.0.0.1:1", "must be an http://")] {
        let mut run = watch(&network, &[], &[("HTTPS_PROXY", proxy), ("NO_PROXY", "")]);
        run.wait_for_event("it turns stale", |event| event["event"] == "stale");
        crate::support::wait_until("it says why", || run.stderr().contains(cause));
        assert!(results(&run.killed().events(), 0).is_empty());
    }
}

#[test]
#[ignore = "long"]
fn a_preferred_relay_is_left_when_it_dies_and_used_again_when_it_returns() {
    let network = Network::start(2);
    let [named, preferred] = [0, 1].map(|relay| network.relay(relay));
    let mut run = watch(&network, &["--relay", &named, "--prefer", &preferred], &[]);
    let mut last = None;
    let mut wait_for = |relay: &str| {
        run.wait_for_event("that relay serves", |event| {
            let is_next =
                event["event"] == "result" && event["relay"] == relay && event["epoch"].as_u64() > last;
            last = if is_next { event["epoch"].as_u64() } else { last };
            is_next
        })
    };
    wait_for(&preferred);
    network.kill(Node::Relay(1)).unwrap();
    wait_for(&named);
    network.restart(Node::Relay(1)).unwrap();
    wait_for(&preferred);
}

#[test]
#[ignore = "long"]
fn proxy_variables_are_read_as_curl_reads_them() {
    let network = Network::start(1);
    let (proxy, asked) = proxy(network.relay(0));
    let url = format!("http://desk:s%40cret@{proxy}");
    assert_served(
        &network,
        &network.relay(0),
        &[("https_proxy", ""), ("HTTPS_PROXY", &url), ("NO_PROXY", "")],
    );
    assert!(asked.try_iter().count() > 0);
    assert_served(
        &network,
        &network.relay(0),
        &[("HTTPS_PROXY", &url), ("no_proxy", ""), ("NO_PROXY", "127.0.0.1")],
    );
    assert_served(&network, &network.relay(0), &[("HTTPS_PROXY", &url), ("NO_PROXY", "a 127.0.0.1")]);
    assert_eq!(asked.try_iter().count(), 0);
    assert_served(&network, &network.relay(0), &[("HTTPS_PROXY", &url), ("NO_PROXY", "a,*")]);
    assert!(asked.try_iter().count() > 0);

    let url = format!("http://corp\\desk:s^cret@{proxy}");
    let mut run = watch(&network, &[], &[("HTTPS_PROXY", &url), ("NO_PROXY", "")]);
    run.wait_for_event("it turns stale", |event| event["event"] == "stale");
    crate::support::wait_until("it says why", || run.stderr().contains("HTTPS_PROXY"));
    assert!(run.stderr().contains("status 407"));
}

/// A SOCKS5 proxy that leads everywhere to `relay`, and tells of each caller's user, password and target.
fn socks_proxy(relay: String) -> (String, Receiver<[Vec<u8>; 3]>) {
    fn read(client: &mut impl Read, length: u8) -> Option<Vec<u8>> {
        let mut bytes = vec![0; length.into()];
        client.read_exact(&mut bytes).ok().map(|()| bytes)
    }
    fn counted(client: &mut impl Read) -> Option<Vec<u8>> {
        read(client, 1).and_then(|length| read(client, length[0]))
    }
    let (tell, asked) = mpsc::channel();
    let address = serve(move |client| {
        let _methods = (read(client, 1)?, counted(client)?);
        client.get_mut().write_all(&[5, 2]).ok()?;
        let (_, user, password) = (read(client, 1)?, counted(client)?, counted(client)?);
        client.get_mut().write_all(&[1, 0]).ok()?;
        let host = if read(client, 4)?[3] == 3 { counted(client)? } else { read(client, 4)? };
        let _port = read(client, 2)?;
        tell.send([user, password, host]).ok()?;
        client.get_mut().write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]).ok().map(|()| relay.clone())
    });
    (address, asked)
}

#[test]
fn all_proxy_names_an_http_or_socks_proxy_unless_https_proxy_does() {
    let network = Network::start(1);
    let relay = network.relay(0).replace("127.0.0.1", "localhost");
    let ((http, tunnels), (socks, asked)) = (proxy(network.relay(0)), socks_proxy(network.relay(0)));
    let through = |https: &str, all: &str| {
        assert_served(&network, &relay, &[("HTTPS_PROXY", https), ("ALL_PROXY", all), ("NO_PROXY", "")]);
    };
    let http = format!("http://desk:s%40cret@{http}");
    through("", &http);
    assert!(tunnels.try_iter().count() > 0);
    through(&http, &format!("socks5://{socks}"));
    assert!(tunnels.try_iter().count() > 0);
    for (scheme, host) in
        [("socks5h", &b"localhost"[..]), ("socks5", &[127, 0, 0, 1]), ("SOCKS5H", b"localhost")]
    {
        through("", &format!("{scheme}://desk:s%40cret@{socks}"));
        assert_eq!(asked.try_iter().last().unwrap(), [&b"desk"[..], b"s@cret", host]);
    }
}

#[test]
fn a_socks_user_needs_no_password() {
    let network = Network::start(1);
    let (socks, _asked) = socks_proxy(network.relay(0));
    let run = watch(&network, &[], &[("HTTPS_PROXY", &format!("socks5://desk@{socks}")), ("NO_PROXY", "")]);
    let is_served = || !results(&run.events(), 0).is_empty();
    crate::support::wait_until("it is served, or says why not", || {
        is_served() || run.stderr().contains("password")
    });
    assert!(is_served(), "a password is required");
}

#[test]
#[ignore = "long"]
fn a_web_server_refuses_with_401_or_403_and_is_out_of_order_with_another_status() {
    let network = Network::start(1);
    let front = |status: u16| {
        serve(move |client| {
            let status = if client.fill_buf().ok()?.starts_with(b"GET ") { status } else { 400 };
            let answer = format!("HTTP/1.1 {status} No\r\nContent-Length: 2\r\n\r\nno");
            client.get_mut().write_all(answer.as_bytes()).ok().and(None)
        })
    };
    for closed in [format!("ws://{}?key=hush", front(401)), front(403)] {
        let run = watch(&network, &["--relay", &closed], &[]).ends_with(1);
        assert!(run.events().iter().any(|event| event["refusal"] == "unauthorized"));
        let said = run.stdout() + &run.stderr();
        assert!(
            said.contains("access is denied") && !said.contains("cannot reach") && !said.contains("hush"),
            "{said}"
        );
        watch(&network, &["--count", "3", "--relay", &closed, "--relay", &network.relay(0)], &[]).succeeds();
    }
    let mut run = watch(&network, &["--relay", &format!("ws://{}", front(503))], &[]);
    run.wait_for_event("it turns stale", |event| event["event"] == "stale");
    crate::support::wait_until("it says why", || run.stderr().contains("status 503"));
    assert!(run.is_running());
}
