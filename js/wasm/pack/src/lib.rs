//! Makes a WebAssembly module about half as large as gzip does, and restores it byte for byte.
//!
//! A packed module is its length, the weights of a [tree] for each [kind](walk) of byte, and then the arithmetic code of
//! the turns in those trees, as a [model] forecasts them.

mod contexts;
mod model;
mod tree;
mod walk;
mod zones;

use crate::model::{BITS, Model};
use crate::tree::Tree;
use crate::walk::{KINDS, walk};

/// The part of the code's range that is still open. Bytes on which both ends agree are settled.
struct Range {
    low: u32,
    high: u32,
}

impl Range {
    const WHOLE: Self = Self { low: 0, high: u32::MAX };

    /// The highest code of a turn to the right.
    fn middle(&self, probability: u32) -> u32 {
        self.low + ((u64::from(self.high - self.low) * u64::from(probability)) >> BITS) as u32
    }

    fn narrow(&mut self, middle: u32, is_right: bool, mut settle: impl FnMut(u8)) {
        (self.low, self.high) = if is_right { (self.low, middle) } else { (middle + 1, self.high) };
        while (self.low ^ self.high) >> 24 == 0 {
            settle((self.low >> 24) as u8);
            (self.low, self.high) = (self.low << 8, self.high << 8 | 0xff);
        }
    }
}

/// Compresses a module.
#[cfg(not(target_family = "wasm"))]
pub fn pack(mut module: Vec<u8>) -> Vec<u8> {
    zones::to_intervals(&mut module);
    let (mut counts, mut bytes) = ([[0u32; 256]; KINDS], module.iter().copied());
    walk(&mut |kind| bytes.next().inspect(|byte| counts[kind as usize][usize::from(*byte)] += 1));
    let weights = counts.map(|counts| counts.map(|count| (u32::BITS - count.leading_zeros()) as u8));
    let trees = weights.each_ref().map(Tree::new);
    let paths = trees.each_ref().map(Tree::paths);

    let mut packed = [&(module.len() as u32).to_le_bytes(), weights.as_flattened()].concat();
    let (mut model, mut range, mut bytes) = (Model::new(trees.into(), module.len()), Range::WHOLE, module.iter());
    let mut st=[[0usize;3];KINDS];
    walk(&mut |kind| {
        let mut path = paths[kind as usize][usize::from(*bytes.next()?)];
        let b=packed.len();
        let r=Some(model.byte(kind, |probability| {
            st[kind as usize][2]+=1;
            let is_right = path & 1 == 1;
            path >>= 1;
            range.narrow(range.middle(probability), is_right, |byte| packed.push(byte));
            is_right
        }));
        st[kind as usize][0]+=1; st[kind as usize][1]+=packed.len()-b; r
    });
    eprintln!("{st:?}");
    packed.extend(range.low.to_be_bytes());
    packed
}

/// The module that was packed.
pub fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
    let (length, rest) = packed.split_first_chunk()?;
    let (weights, rest) = rest.split_at_checked(256 * KINDS)?;
    let (first, rest) = rest.split_first_chunk()?;
    let (length, mut code, mut rest) = (u32::from_le_bytes(*length) as usize, u32::from_be_bytes(*first), rest.iter());
    let (mut model, mut range) = (Model::new(weights.as_chunks().0.iter().map(Tree::new).collect(), length), Range::WHOLE);
    walk(&mut |kind| {
        (model.history.bytes.len() < length).then(|| {
            model.byte(kind, |probability| {
                let middle = range.middle(probability);
                let is_right = code <= middle;
                range.narrow(middle, is_right, |_| code = code << 8 | u32::from(*rest.next().unwrap_or(&0)));
                is_right
            })
        })
    });
    let mut module = model.history.bytes;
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
