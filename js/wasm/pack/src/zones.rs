//! The module holds each time zone as a TZif file (RFC 8536). The times at which clocks change hardly compress, whereas
//! the intervals between them are the same few numbers of weeks.

const HEADER_BYTES: usize = 44;
/// The place in a header of its count of times.
const COUNT_AT: usize = 32;

#[cfg(not(target_family = "wasm"))]
pub fn to_intervals(module: &mut [u8]) {
    rewrite_times(module, |time, last| time.wrapping_sub(std::mem::replace(last, time)));
}

pub fn to_times(module: &mut [u8]) {
    rewrite_times(module, |interval, last| {
        *last = last.wrapping_add(interval);
        *last
    });
}

/// The search never reads a byte that is rewritten, so both directions find the same places in any input.
fn rewrite_times(mut rest: &mut [u8], rewrite: impl Fn(u64, &mut u64) -> u64) -> Option<()> {
    loop {
        if rest.first_chunk() != Some(b"TZif") {
            rest.split_off_first_mut()?;
            continue;
        }
        let count = u32::from_be_bytes(*rest.split_off_mut(..HEADER_BYTES)?[COUNT_AT..].first_chunk()?);
        let Ok(count) = u16::try_from(count) else { continue };
        let mut last = 0;
        for time in rest.split_off_mut(..8 * usize::from(count))?.as_chunks_mut().0 {
            *time = rewrite(u64::from_be_bytes(*time), &mut last).to_be_bytes();
        }
    }
}
