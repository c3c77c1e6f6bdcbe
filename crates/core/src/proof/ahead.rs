//! The forms that let a filtered board be sent most of a step ahead of its result. See `journal/boards-ahead.md`.

use crate::codec::Reader;

/// An update in any form but the usual one starts with this, plus the form's place in [`Form::ALL`].
const FORMS: u8 = 64;

/// What a relay has chosen for one update after the first window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Form {
    /// Whether it opens the markets' lanes, which for a few epochs takes fewer bytes than every symbol's.
    pub by_market: bool,
    /// Which leaving edge it ends with.
    pub leaving: Leaving,
}

/// When a result's leaving edge is sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Leaving {
    /// With the update that completes the result.
    #[default]
    Usual,
    /// With this update, which ends before the next result.
    Early,
    /// It was sent early, and this update ends at that result.
    Sent,
}

impl Form {
    /// The usual one is first.
    pub const ALL: [Self; 6] = [
        Self { by_market: false, leaving: Leaving::Usual },
        Self { by_market: true, leaving: Leaving::Usual },
        Self { by_market: false, leaving: Leaving::Early },
        Self { by_market: true, leaving: Leaving::Early },
        Self { by_market: false, leaving: Leaving::Sent },
        Self { by_market: true, leaving: Leaving::Sent },
    ];

    /// What an update in this form starts with.
    pub fn byte(self) -> Option<u8> {
        (self != Self::default()).then_some(FORMS + u8::from(self.by_market) + 2 * self.leaving as u8)
    }

    pub(crate) fn read(reader: &mut Reader<'_>) -> Self {
        Self::ALL
            .into_iter()
            .find(|form| form.byte().is_some_and(|byte| reader.skip(byte)))
            .unwrap_or_default()
    }
}
