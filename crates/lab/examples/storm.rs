//! `storm WORKLOAD FEED.TOML PORT SUBSCRIBERS SECONDS`: a workload's subscribers all ask a relay on loopback again
//! four times a second, as in a search that never ends. Nothing is verified.
use std::net::{Ipv4Addr, UdpSocket};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Epoch, FeedFile};
use tickproof_lab::market::{Market, Random};
use tickproof_lab::workload::{Template, Workload};
use tickproof_protocol::{Datagram, Entry, FeedPrefix, Intent, Request, Tag, Want};

fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args());
    let workload = Workload::load(args[1].as_ref())?;
    let feed = toml::from_str::<FeedFile>(&std::fs::read_to_string(&args[2])?)?.feed;
    let (port, count, seconds): (u16, u64, u64) = (args[3].parse()?, args[4].parse()?, args[5].parse()?);
    let market = Market::new(&workload.market, workload.seed)?;
    let templates: Vec<_> =
        workload.subscribers.iter().map(|group| Template::new(group, &market)).collect::<Result<_>>()?;
    let first = Epoch(
        (SystemTime::UNIX_EPOCH.elapsed()?.as_nanos() as u64 - feed.start_ns(Epoch(0))) / feed.epoch_ns - 5,
    );
    let mut members = Vec::new();
    for number in 0..count {
        let text = templates[workload.group_of(number * 7919 % count, count)].draw(
            &market,
            0,
            &mut Random::keyed(1, number),
        );
        let schedule = Plan::new(&feed, &text.parse()?)?.schedule(first);
        let known = schedule.start_of(schedule.first);
        members.push((text, schedule.cursor(known, false), 0));
    }
    let bind = |host| -> Result<_> {
        let socket = UdpSocket::bind((Ipv4Addr::new(127, 3, 0, host), 0))?;
        socket.connect((Ipv4Addr::LOCALHOST, port))?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
        Ok(socket.set_nonblocking(true).map(|()| socket)?)
    };
    let sockets: Vec<_> = (1..=64).map(bind).collect::<Result<_>>()?;
    let mut ask = |number: u64, cookie| {
        let (text, cursor, counter) = &mut members[number as usize];
        *counter += 1;
        let entries = vec![Entry { id: 0, lacking: true, cursor: *cursor, text }];
        let want = Want {
            counter: *counter,
            feed: FeedPrefix::of(&feed),
            intent: Intent::Resume,
            needs: Epoch(0),
            key_serial: 0,
            has_key: true,
            list_serial: None,
            nonce: None,
            cookie,
            holes: None,
            entries,
        };
        _ = sockets[number as usize % 64].send(&Request::Want(want).to_datagram(Tag(number)));
    };
    let (started, mut asked, mut answers, mut buffer) = (Instant::now(), 0, 0, [0; 1500]);
    while started.elapsed().as_secs() < seconds {
        while asked < started.elapsed().as_millis() as u64 * count / 250 {
            ask(asked % count, None);
            asked += 1;
        }
        for socket in &sockets {
            while let Ok(length) = socket.recv(&mut buffer) {
                match Datagram::decode(&buffer[..length])? {
                    (Tag(number), Datagram::Cookie { cookie, .. }) => ask(number, Some(cookie)),
                    (tag, Datagram::Fragment(fragment)) => {
                        answers += 1;
                        if fragment.marked {
                            _ = socket.send(&Request::Echo(fragment.train).to_datagram(tag));
                        }
                    }
                }
            }
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    println!("{} requests and {} answers a second", asked / seconds, answers / seconds);
    Ok(())
}
