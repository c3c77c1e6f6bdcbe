//! A running `serve`, and readers that know only HTTP.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use serde_json::Value;

use crate::support::{Network, Run, wait_until};

pub struct Server {
    pub run: Run,
    pub address: String,
}

/// A response whose body is read only on demand.
pub struct Reply {
    pub status: u16,
    pub head: String,
    body: BufReader<TcpStream>,
    /// The server-sent events so far, and the last id among them.
    pub events: Vec<Value>,
    pub last_id: String,
    /// The id with which a browser would have resumed just before the last event that has one.
    pub id_before: String,
}

/// The target of a request for `query`. More parameters may be appended.
pub fn target(path: &str, query: &str) -> String {
    format!("{path}?q={}", String::from_iter(query.bytes().map(|byte| format!("%{byte:02x}"))))
}

impl Server {
    pub fn start(network: &Network, flags: &[&str]) -> Self {
        Self::of(network.run(&[&["serve", "--feed=feed.toml", "--listen=127.0.0.1:0"], flags].concat()))
    }

    pub fn of(run: Run) -> Self {
        let address = || Some(run.stderr().split_once("serving address=")?.1.lines().next()?.to_owned());
        wait_until("it listens", || address().is_some());
        let server = Self { address: address().unwrap(), run };
        server.get_ok("/readyz");
        server
    }

    /// HTTP/1.0 has no chunks to take apart.
    pub fn ask(&self, method: &str, target: &str, headers: &[&str]) -> Reply {
        self.send(&format!("{method} {target} HTTP/1.0\r\n{}", headers.join("\r\n")))
    }

    pub fn send(&self, head: &str) -> Reply {
        let mut socket = TcpStream::connect(&self.address).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        socket.write_all(format!("{head}\r\n\r\n").as_bytes()).unwrap();
        let (mut body, mut head) = (BufReader::new(socket), String::new());
        while body.read_line(&mut head).unwrap() > 2 {}
        let status = head.split(' ').nth(1).unwrap().parse().unwrap();
        Reply { status, head, body, events: Vec::new(), last_id: String::new(), id_before: String::new() }
    }

    pub fn get(&self, target: &str) -> Reply {
        self.ask("GET", target, &["Host: localhost"])
    }

    /// The body, once the status is not 503, which a starved machine can cause.
    #[track_caller]
    pub fn get_ok(&self, target: &str) -> String {
        self.available(|| self.get(target)).expect(200, "")
    }

    #[track_caller]
    pub fn available(&self, ask: impl Fn() -> Reply) -> Reply {
        let mut reply = None;
        wait_until("it is available", || reply.insert(ask()).status != 503);
        reply.unwrap()
    }

    pub fn watch(&self, query: &str) -> Reply {
        self.get(&target("/watch", query))
    }

    pub fn resume(&self, query: &str, id: &str) -> Reply {
        self.ask("GET", &target("/watch", query), &["Host: localhost", &format!("Last-Event-ID: {id}")])
    }

    pub fn metric(&self, name: &str) -> u64 {
        let text = self.get_ok("/metrics");
        text.lines()
            .find_map(|line| line.strip_prefix(&format!("tickproof_serve_{name} ")))
            .unwrap()
            .parse::<f64>()
            .unwrap() as u64
    }

    #[track_caller]
    pub fn wait_for(&self, metric: &str, value: u64) {
        wait_until(metric, || self.metric(metric) == value);
    }
}

impl Reply {
    /// Returns the body, which must contain `part`.
    #[track_caller]
    pub fn expect(mut self, status: u16, part: &str) -> String {
        let mut text = String::new();
        assert_eq!(self.status, status, "{}", String::from_utf8_lossy(self.body.buffer()));
        self.body.read_to_string(&mut text).unwrap();
        assert!(text.contains(part), "{text}");
        text
    }

    /// The lines up to the next empty one.
    pub fn block(&mut self) -> String {
        let mut text = String::new();
        while self.body.read_line(&mut text).unwrap() > 1 {}
        text.lines().filter_map(|line| line.strip_prefix("id: ")).for_each(|id| self.last_id = id.into());
        text
    }

    /// All that comes until the connection ends, or an error if it is reset.
    pub fn rest(self) -> std::io::Result<String> {
        std::io::read_to_string(self.body)
    }

    /// Reads up to an event that is `wanted`.
    #[track_caller]
    pub fn until(&mut self, mut wanted: impl FnMut(&Value) -> bool) -> Value {
        wait_until("an event comes", || {
            loop {
                let mut line = String::new();
                assert!(self.body.read_line(&mut line).unwrap() > 0, "the stream ended: {}", self.head);
                if let Some(id) = line.strip_prefix("id: ") {
                    self.id_before = std::mem::replace(&mut self.last_id, id.trim().into());
                } else if let Some(data) = line.strip_prefix("data: ") {
                    self.events.push(serde_json::from_str(data).unwrap());
                    if wanted(self.events.last().unwrap()) {
                        return true;
                    }
                } else if self.body.buffer().is_empty() {
                    return false;
                }
            }
        });
        self.events.last().unwrap().clone()
    }

    #[track_caller]
    pub fn result(&mut self) -> Value {
        self.until(|event| event["event"] == "result")
    }

    pub fn count(&self, kind: &str) -> usize {
        self.events.iter().filter(|event| event["event"] == kind).count()
    }
}
