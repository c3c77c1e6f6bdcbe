//! Makes a WebAssembly module about a third smaller than gzip does, and restores it byte for byte.
//!
//! A packed module is the length of each [stream](streams), and then all of them under LZMA.

mod streams;
mod zones;

use lzma_rust2::LzmaReader;
#[cfg(not(feature = "encoder"))]
use lzma_rust2::Read;
#[cfg(feature = "encoder")]
use std::io::Read;

use crate::streams::STREAMS;

/// LZMA's `lc`, `lp` and `pb`. Nothing in a stream is aligned.
const CONTEXT_BITS: [u32; 3] = [2, 0, 0];
const DICTIONARY_BYTES: u32 = 1 << 20;

/// Compresses a valid module.
#[cfg(feature = "encoder")]
pub fn pack(mut module: Vec<u8>) -> std::io::Result<Vec<u8>> {
    use lzma_rust2::{LzmaOptions, LzmaWriter};
    use std::io::Write;

    zones::to_intervals(&mut module);
    let streams = streams::split(&module);
    let lengths = streams.iter().flat_map(|stream| (stream.len() as u32).to_le_bytes()).collect::<Vec<_>>();
    let [lc, lp, pb] = CONTEXT_BITS;
    let options =
        LzmaOptions { lc, lp, pb, dict_size: DICTIONARY_BYTES, nice_len: 273, ..LzmaOptions::with_preset(9) };
    let mut writer = LzmaWriter::new_no_header(lengths, &options, false)?;
    writer.write_all(&streams.concat())?;
    writer.finish()
}

/// The module that was packed, unless `packed` is cut short.
pub fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
    let (lengths, compressed) = packed.split_at_checked(4 * STREAMS)?;
    let lengths: [usize; STREAMS] =
        std::array::from_fn(|stream| u32::from_le_bytes(lengths.as_chunks().0[stream]) as usize);
    let mut all = vec![0; lengths.iter().sum()];
    let [lc, lp, pb] = CONTEXT_BITS;
    let reader = LzmaReader::new(compressed, all.len() as u64, lc, lp, pb, DICTIONARY_BYTES, None);
    reader.ok()?.read_exact(&mut all).ok()?;
    let mut rest = &all[..];
    let mut module = streams::join(lengths.map(|length| rest.split_off(..length).unwrap_or_default()));
    zones::to_times(&mut module);
    Some(module)
}

/// What `../../src/unpack.ts` calls, once for each instance.
#[cfg(target_family = "wasm")]
mod exports {
    use std::cell::RefCell;

    thread_local! {
        static BYTES: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    }

    /// Makes the bytes this long, and returns where they are.
    #[unsafe(no_mangle)]
    extern "C" fn bytes(length: usize) -> *mut u8 {
        BYTES.with_borrow_mut(|bytes| {
            bytes.resize(length, 0);
            bytes.as_mut_ptr()
        })
    }

    /// Replaces the bytes with the module that they hold, and returns its length.
    #[unsafe(no_mangle)]
    extern "C" fn unpack() -> usize {
        BYTES.with_borrow_mut(|bytes| {
            *bytes = super::unpack(bytes).unwrap_or_default();
            bytes.len()
        })
    }
}
