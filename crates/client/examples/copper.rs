//! Follows copper's dearer trades and its VWAP: `cargo run -p tickproof-client --example copper -- D/feed.toml`.

use std::error::Error;

use tickproof_client::{Client, Column, Content, Event, TradeWindow, Value, load_feed};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args().nth(1).ok_or("give the path of feed.toml")?;
    let mut client = Client::new(&load_feed(path)?);
    client.subscribe("SELECT * FROM trades WHERE symbol = 'COPPER' AND price > 9100 WINDOW 5m")?;
    client.subscribe("SELECT vwap FROM trades WHERE symbol = 'COPPER' WINDOW 60s EVERY 1s")?;

    let mut trades = TradeWindow::default();
    while let Some(event) = client.next().await {
        let Event::Result { answer, fresh, .. } = event else {
            eprintln!("{event:?}");
            continue;
        };
        match answer.into_content() {
            Content::Trades(change) => trades.apply(change),
            Content::Rows(rows) => {
                if let Some(Value::Decimal(vwap)) = rows.iter().find_map(|row| row.get(Column::Vwap)) {
                    let mark = if fresh { "" } else { " (stale)" };
                    println!("VWAP {vwap}{mark}; {} trades above 9,100", trades.len());
                }
            }
        }
    }
    Ok(())
}
