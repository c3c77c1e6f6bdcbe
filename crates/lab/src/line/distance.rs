//! A distance between the members and their witnesses, on one machine.
//!
//! The witnesses live in a network namespace of their own, which a `carrier` joins to the benchmark's.

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::Result;

use super::carrier::{Carrier, outlet};
use super::{Conditions, Namespace, ip, join};
use crate::cluster::Spec;
use crate::workload::NetworkPath;

const MEMBERS: (&str, Ipv4Addr) = ("members", Ipv4Addr::new(10, 199, 0, 1));
const WITNESSES: (&str, Ipv4Addr) = ("witnesses", Ipv4Addr::new(10, 199, 0, 2));

/// The witnesses' side. It lasts as long as this, or as any process on it.
pub struct Distance(#[expect(dead_code, reason = "it is only held")] Namespace);

impl Distance {
    /// Moves the witnesses of `spec` that far away. Call [`isolate`](super::isolate) first.
    pub fn open(round_trip: Duration, spec: &mut Spec) -> Result<Self> {
        let away = Namespace::open()?;
        let paths = vec![NetworkPath { round_trip, loss: 0.0 }];
        Carrier::start(MEMBERS.0, WITNESSES.0, Conditions { paths, mbit: None, queue: Duration::ZERO })?;
        for device in [WITNESSES.0, &outlet(WITNESSES.0)] {
            ip(&format!("link set {device} netns {}", away.pid()))?;
        }
        let connect = |(device, own): (&str, Ipv4Addr), other: Ipv4Addr| {
            join(device, &outlet(device), own, &[format!("{other} dev {} congctl cubic", outlet(device))])
        };
        connect(MEMBERS, WITNESSES.1)?;
        away.enter(|| connect(WITNESSES, MEMBERS.1))?;

        (spec.feed_host, spec.witness_host) = (MEMBERS.1, WITNESSES.1);
        let enter = ["nsenter", "--net", "--target", &away.pid().to_string()].map(String::from);
        spec.witness_launchers.resize(spec.witnesses, Vec::new());
        spec.witness_launchers.iter_mut().for_each(|launcher| drop(launcher.splice(..0, enter.clone())));
        Ok(Self(away))
    }
}
