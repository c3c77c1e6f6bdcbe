//! Decides what a node may delete. It does no I/O, and nothing deletes a history file without asking [`Terms::edges`].

/// What the exchange's log says of history that is safe outside the members and the witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kept {
    /// The archive and a backup both hold every earlier page, or the operator has done without. Nothing later is deleted.
    pub page: u64,
    /// Every member and witness holds each page from this one on. It is later than `page` only after the upgrade from release
    /// 0.5.0 or an accepted loss, when nobody may have some earlier pages.
    pub owed: u64,
}

impl Kept {
    /// For a member or a witness that has not been told. It deletes nothing, and fetches only its retention.
    pub const UNKNOWN: Self = Self { page: 0, owed: u64::MAX };
    /// For any other node, which goes by its retention alone.
    pub const RELEASED: Self = Self { page: u64::MAX, owed: u64::MAX };

    /// What keeps and fetches all that either of the two does.
    pub(super) fn stricter(self, other: Self) -> Self {
        Self { page: self.page.min(other.page), owed: self.owed.min(other.owed) }
    }
}

impl Default for Kept {
    fn default() -> Self {
        Self::RELEASED
    }
}

/// All that decides which files of one kind a node holds. Each number counts pages.
#[derive(Clone, Copy, Debug)]
pub(super) struct Terms {
    pub kept: Kept,
    /// The first page within the retention, or an earlier one that is spared for an outage.
    pub retained: u64,
    /// How many earlier files one may need for its tables.
    pub reach: u64,
    /// A page, and the earliest that it and all later ones need.
    pub base: (u64, u64),
}

/// Where a node's files of one kind begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Edges {
    /// It serves each page from this one on, and fetches any that it lacks.
    pub served: u64,
    /// It may delete the files before this page, and no others.
    pub undeleted: u64,
}

impl Terms {
    pub fn edges(self) -> Edges {
        let Self { kept, retained, reach, base: (page, base) } = self;
        let served = retained.min(kept.owed);
        let held = served.min(kept.page);
        Edges { served, undeleted: held.saturating_sub(reach).max(if page <= held { base } else { 0 }) }
    }
}

/// Every case with numbers up to six is compared, file by file, with the reasons to keep a file.
#[test]
fn a_file_goes_exactly_if_it_is_kept_elsewhere_and_past_the_retention_and_no_other_needs_it() {
    let numbers = || 0..=6;
    let pairs = || numbers().flat_map(|a| numbers().map(move |b| (a, b)));
    let told = pairs().map(|(page, owed)| Kept { page, owed });
    for kept in told.chain([Kept::UNKNOWN, Kept::RELEASED]) {
        for ((retained, reach), base) in pairs().flat_map(|it| pairs().map(move |base| (it, base))) {
            if base.1 > base.0 {
                continue;
            }
            let terms = Terms { kept, retained, reach, base };
            let is_served = |page| page >= retained || page >= kept.owed;
            let needs = |later: u64, page| page + reach >= later && (later < base.0 || page >= base.1);
            let is_held = |page| (page..20).any(|it| (is_served(it) || it >= kept.page) && needs(it, page));
            let Edges { served, undeleted } = terms.edges();
            for page in 0..10 {
                assert_eq!(
                    (page >= served, page >= undeleted),
                    (is_served(page), is_held(page)),
                    "{terms:?}"
                );
            }
            assert!(kept != Kept::UNKNOWN || undeleted == 0);
        }
    }
}
