//! What the page may do to a relay: make it lie, kill it, and make it honest and alive again.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use parking_lot::Mutex;
use tickproof_lab::cluster::{Cluster, Node, NodeInfo, Role};

use super::super::show::{Kind, Show};

#[derive(Clone)]
pub struct Demo {
    pub cluster: Arc<Cluster>,
    pub show: Arc<Mutex<Show>>,
}

#[derive(serde::Serialize)]
pub struct Relay {
    name: String,
    address: String,
    /// `honest`, `dead` or a lying mode. These are also the orders.
    conduct: String,
}

pub async fn list(State(demo): State<Demo>) -> Json<Vec<Relay>> {
    let show = demo.show.lock();
    let describe = |NodeInfo { name, address, .. }| {
        let conduct = match show.lying.get(&name) {
            _ if show.down.contains(&name) => "dead".into(),
            Some(mode) => mode.to_string(),
            None => "honest".into(),
        };
        Relay { name, address, conduct }
    };
    Json(demo.relays().map(describe).collect())
}

pub async fn give(
    State(demo): State<Demo>,
    Path((number, order)): Path<(usize, String)>,
) -> Result<StatusCode, (StatusCode, String)> {
    demo.obey(number, &order).map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}")))?;
    Ok(StatusCode::NO_CONTENT)
}

impl Demo {
    fn relays(&self) -> impl Iterator<Item = NodeInfo> {
        self.cluster.nodes().into_iter().filter(|node| node.role == Role::Relay)
    }

    fn obey(&self, number: usize, order: &str) -> Result<()> {
        let name = self.relays().nth(number).context("there is no such relay")?.name;
        let mut show = self.show.lock();
        if order == "dead" {
            self.cluster.kill(Node::Relay(number))?;
            show.killed(&name, "as the page asked");
            return Ok(());
        }
        let mode =
            (order != "honest").then(|| order.parse()).transpose().map_err(|error| anyhow!("{error}"))?;
        self.cluster.lie(number, mode)?;
        if let Some(mode) = mode {
            show.note(Kind::Fault, format!("{name} now lies ({mode}), as the page asked"));
            show.lying.insert(name.clone(), mode);
        } else if show.lying.remove(&name).is_some() {
            show.note(Kind::Recovery, format!("{name} is honest again"));
            show.shunned.remove(&name);
        }
        if show.down.contains(&name) {
            self.cluster.restart(Node::Relay(number))?;
            show.restarted(&name);
        }
        Ok(())
    }
}
