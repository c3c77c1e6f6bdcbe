//! A short list whose copies share the items that have not changed.
//!
//! Each epoch copies the blocks in which a lane has traded, and on a wide market that is mostly one lane of many. See
//! `journal/wide-markets.md`.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use crate::fetch::{fetch, fetch_all, fetch_count};
use crate::integers::{offsets, rank};

/// Every change copies the patches, so with more than these a new base is cheaper.
const MAX_PATCHES: u32 = 32;

/// At most 128 items: a *base*, and *patches* that take the place of some of its items.
#[derive(Clone, Debug)]
pub(crate) struct Patched<T> {
    /// A bit for each index that has a patch.
    patched: u128,
    patches: Arc<[T]>,
    base: Arc<[T]>,
}

/// A list of which those items can be changed that no other list shares.
pub(crate) struct Edit<'a, T> {
    items: &'a mut [T],
    /// A bit for each of their indices, unless they are the whole list.
    indices: Option<u128>,
    /// Where the other items are.
    base: &'a [T],
}

/// The items at some rising indices.
pub(crate) fn pick<T>(items: &mut [T], indices: impl Iterator<Item = usize>) -> impl Iterator<Item = &mut T> {
    let (mut items, mut next) = (items.iter_mut(), 0);
    indices.filter_map(move |index| items.nth(index - std::mem::replace(&mut next, index + 1)))
}

impl<T: Clone> Patched<T> {
    /// So many of one item.
    pub fn repeat(item: T, count: usize) -> Self {
        Self { patched: 0, patches: Arc::default(), base: std::iter::repeat_n(item, count).collect() }
    }

    /// Fetches what a copy of the list touches.
    #[inline]
    pub fn fetch_counts(&self) {
        fetch_count(&self.base);
        fetch_count(&self.patches);
    }

    /// Fetches what changing these items reads, if no other list shares them.
    #[inline]
    pub fn fetch_items(&self, indices: u128) {
        self.fetch_counts();
        offsets(indices).for_each(|index| fetch(&self[index]));
    }

    /// Fetches what [`Self::edit`] reads. The processor follows the copying of a whole base by itself.
    #[inline]
    pub fn fetch(&self, indices: u128) {
        self.fetch_counts();
        fetch_all(&self.patches);
        offsets(indices & !self.patched)
            .take(MAX_PATCHES as usize)
            .for_each(|index| fetch(&self.base[index]));
    }

    /// The items that [`Self::edit`] copies while another list shares this one.
    #[inline]
    pub fn copied(&self, indices: u128) -> impl Iterator<Item = &T> {
        let indices = if (self.patched | indices).count_ones() > MAX_PATCHES { u128::MAX } else { indices };
        self.patches.iter().chain(offsets(indices & !self.patched).map_while(|index| self.base.get(index)))
    }

    /// Every item, in order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        let (mut patches, mut patched) = (self.patches.iter(), self.patched);
        self.base.iter().map(move |item| {
            let patch = if patched & 1 == 1 { patches.next() } else { None };
            patched >>= 1;
            patch.unwrap_or(item)
        })
    }

    /// Unshares the items that have a bit in `indices`.
    #[inline]
    pub fn edit(&mut self, indices: u128) -> Edit<'_, T> {
        let patched = self.patched | indices;
        if Arc::strong_count(&self.base) == 1 || patched.count_ones() > MAX_PATCHES {
            let items = Arc::make_mut(&mut self.base);
            if self.patched != 0 {
                let (indices, patches) =
                    (std::mem::take(&mut self.patched), std::mem::take(&mut self.patches));
                offsets(indices).zip(&*patches).for_each(|(index, patch)| items[index].clone_from(patch));
            }
            return Edit { items, indices: None, base: &[] };
        } else if patched != self.patched {
            // A range tells its length, which spares a second copy.
            let mut indices = offsets(patched);
            let copy = |_| self[indices.next().expect("they were counted")].clone();
            (self.patches, self.patched) = ((0..patched.count_ones()).map(copy).collect(), patched);
        }
        Edit { items: Arc::make_mut(&mut self.patches), indices: Some(patched), base: &self.base }
    }

    /// The same, and gives those items in order.
    pub fn each_mut(&mut self, indices: u128) -> impl Iterator<Item = &mut T> {
        let Edit { items, indices: own, .. } = self.edit(indices);
        pick(items, offsets(indices).map(move |index| own.map_or(index, |own| rank(own, index))))
    }

    /// The same for one item.
    #[inline]
    pub fn get_mut(&mut self, index: usize) -> &mut T {
        self.each_mut(1 << index).next().expect("the list has that index")
    }

    /// The memory of the items that it does not share with `other`.
    pub fn bytes_beyond(&self, other: Option<&Self>) -> usize {
        let own = |part: fn(&Self) -> &Arc<[T]>| {
            let is_shared = other.is_some_and(|other| Arc::ptr_eq(part(self), part(other)));
            if is_shared { 0 } else { size_of_val(&**part(self)) }
        };
        own(|list| &list.base) + own(|list| &list.patches)
    }
}

impl<T> Index<usize> for Patched<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        if self.patched >> index & 1 == 0 {
            &self.base[index]
        } else {
            &self.patches[rank(self.patched, index)]
        }
    }
}

impl<T> Edit<'_, T> {
    /// Where an item is, unless it is shared.
    #[inline]
    fn position(&self, index: usize) -> Option<usize> {
        self.indices.map_or(Some(index), |indices| (indices >> index & 1 == 1).then(|| rank(indices, index)))
    }
}

impl<T> Index<usize> for Edit<'_, T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        self.position(index).map_or_else(|| &self.base[index], |position| &self.items[position])
    }
}

impl<T> IndexMut<usize> for Edit<'_, T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.items[self.position(index).expect("that item is not shared")]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_edit_shows_in_an_earlier_copy_and_a_small_one_copies_little() {
        let mut copies = vec![(Patched::repeat(0usize, 128), [0; 128])];
        for turn in 1..300 {
            let (mut list, mut plain) = copies[turn - 1].clone();
            let count = if turn % 50 == 0 { 128 } else { turn % 4 };
            let indices = (0..count).fold(0, |indices, nth| indices | 1 << ((turn * 37 + nth * 11) % 128));
            list.each_mut(indices).for_each(|item| *item += turn);
            offsets(indices).for_each(|index| plain[index] += turn);
            (list.edit(1 << (turn % 128))[turn % 128], plain[turn % 128]) = (turn, turn);
            copies.push((list, plain));
        }
        for (list, plain) in &copies {
            assert_eq!(std::array::from_fn(|index| list[index]), *plain);
        }
        let copied: usize = copies.windows(2).map(|pair| pair[1].0.bytes_beyond(Some(&pair[0].0))).sum();
        assert!(copied < copies.len() * copies[0].0.bytes_beyond(None) / 4, "{copied}");
    }
}
