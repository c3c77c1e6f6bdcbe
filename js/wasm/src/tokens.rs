//! The calls for a closed feed. `../src/tokens.ts` fetches the tokens.

use std::io::Write;

use tickproof_core::SecretKey;

use crate::memory::{attempt, read_input};
use crate::{time, with};

/// The input is the 32 bytes of a secret key, and the output its public half.
#[unsafe(no_mangle)]
pub extern "C" fn hold_key(client: u32) -> bool {
    attempt(|input, output| {
        let key = SecretKey::new(input.try_into()?);
        output.write_all(&key.public().0)?;
        with(client, |client| client.subscriber.hold_key(key));
        Ok(())
    })
}

/// Whether to fetch a token now.
#[unsafe(no_mangle)]
pub extern "C" fn poll_token(client: u32) -> bool {
    with(client, |client| client.subscriber.poll_token())
}

/// The input is the token, or why there is none.
#[unsafe(no_mangle)]
pub extern "C" fn handle_token(client: u32, has_failed: bool, now_ms: f64) {
    let text = read_input(|text| String::from_utf8_lossy(text).into_owned());
    let fetched = if has_failed { Err(&*text) } else { Ok(&*text) };
    with(client, |client| client.subscriber.handle_token(fetched, time(now_ms)));
}
