//! The clauses about time: `WINDOW`, `SINCE`, `EVERY`, `ALIGNED` and `DURING`.

use std::ops::Range;
use std::time::Duration;

use jiff::Timestamp;
use jiff::civil::Time;

use super::Parser;
use super::ending::Ending;
use crate::number::parse_units;
use crate::query::lex::Token;
use crate::query::{Anchor, Length, MAX_PARTS, QueryError};

/// Each unit with its milliseconds, and the words that someone may write for it.
const UNITS: [(&str, i128, &[&str]); 5] = [
    ("ms", 1, &["msec", "millisecond"]),
    ("s", 1000, &["sec", "second"]),
    ("m", 60_000, &["min", "minute"]),
    ("h", 3_600_000, &["hr", "hour"]),
    ("d", 86_400_000, &["day"]),
];

const SINCE_OR_WINDOW: &str = "SINCE takes the place of WINDOW; give one of them";

pub(super) struct Timing {
    pub window: Length,
    pub since: bool,
    pub every: Option<Length>,
    pub aligned: bool,
    pub anchor: Option<Anchor>,
    pub interval: Option<Range<u64>>,
    pub ending: Ending,
}

impl Parser<'_> {
    /// All that follows `WINDOW`.
    pub(super) fn sliding(&mut self) -> Result<Timing, QueryError> {
        let window = self.length()?;
        let every = self.accept("EVERY").then(|| self.length()).transpose()?;
        let aligned = every.is_some() && self.accept("ALIGNED");
        let anchor = (aligned && self.accept("TO")).then(|| self.anchor()).transpose()?;
        let ending = self.ending(match (&every, aligned) {
            _ if self.next.is("DURING") => "a query over a fixed interval takes no WINDOW; leave it out",
            _ if self.next.is("SINCE") => SINCE_OR_WINDOW,
            (None, _) if self.next.is("ALIGNED") => "ALIGNED follows a step, as in EVERY 1m ALIGNED",
            (None, _) => "expected EVERY and a step, or the end of the query",
            (Some(_), false) => "expected ALIGNED or the end of the query",
            (Some(_), true) => {
                "expected the end of the query, or one TO and a time, as in TO '09:30 America/New_York'"
            }
        })?;
        Ok(Timing {
            window,
            since: false,
            every,
            aligned: aligned && anchor.is_none(),
            anchor,
            interval: None,
            ending,
        })
    }

    /// All that follows `SINCE`.
    pub(super) fn growing(&mut self) -> Result<Timing, QueryError> {
        let (window, anchor) = if self.accept("EACH") {
            (self.length()?, None)
        } else if self.next.unquoted().is_some() {
            (Length { duration: Duration::from_secs(86_400), place: self.next.place() }, Some(self.anchor()?))
        } else {
            return Err(self.unexpected(
                "expected SINCE EACH 1m, or a time of day as in SINCE '09:30 America/New_York'",
            ));
        };
        let every = self.accept("EVERY").then(|| self.length()).transpose()?;
        let ending = self.ending(match every {
            _ if self.next.is("DURING") => "a query over a fixed interval takes no SINCE; leave it out",
            _ if self.next.is("WINDOW") => SINCE_OR_WINDOW,
            _ if self.next.is("ALIGNED") => "SINCE aligns results to its own times; leave ALIGNED out",
            None => "expected EVERY and a step, or the end of the query",
            Some(_) => "expected the end of the query",
        })?;
        Ok(Timing { window, since: true, every, aligned: false, anchor, interval: None, ending })
    }

    /// All that follows `DURING`.
    pub(super) fn fixed(&mut self) -> Result<Timing, QueryError> {
        let (from, start_ns) = (self.next.start, self.instant()?);
        self.expect("TO", "expected TO and the end of the interval")?;
        let (place, end_ns) = (from..self.next.place().end, self.instant()?);
        if end_ns <= start_ns {
            return Err(self.error(place, "an interval must end after it starts"));
        }
        let whole = Length { duration: Duration::from_nanos(end_ns - start_ns), place };
        let window = if self.accept("EVERY") { self.part(&whole)? } else { whole };
        self.read_as_of(end_ns)?;
        self.end(match () {
            () if self.next.is("ON") => {
                "a fixed interval has one result for each part, and takes no ON CHANGE"
            }
            () if self.next.is("LATEST") => "a fixed interval gives every part, and takes no LATEST ONLY",
            () if self.next.is("LAST") => "a fixed interval gives all of each part, and takes no LAST",
            () => "expected the end of the query, or one EVERY and the length of the interval's parts",
        })?;
        // Windows that do not overlap need nothing kept for the next.
        let every = Some(window.clone());
        Ok(Timing {
            window,
            since: false,
            every,
            aligned: false,
            anchor: None,
            interval: Some(start_ns..end_ns),
            ending: Ending::default(),
        })
    }

    /// The length of each part of an interval. Its place takes in the interval's, since either may miss the feed's epochs.
    fn part(&mut self, whole: &Length) -> Result<Length, QueryError> {
        let Length { duration, place } = self.length()?;
        let (whole_ns, part_ns) = (whole.duration.as_nanos(), duration.as_nanos());
        if !whole_ns.is_multiple_of(part_ns) {
            Err(self.error(
                place,
                &format!("the step must divide the interval, which lasts {:?}", whole.duration),
            ))
        } else if whole_ns / part_ns > u128::from(MAX_PARTS) {
            Err(self.error(place, &format!("an interval has at most {MAX_PARTS} parts; lengthen the step")))
        } else {
            Ok(Length { duration, place: whole.place.start..place.end })
        }
    }

    /// Reads `AS OF`, if that follows an interval that ends at `end_ns`.
    fn read_as_of(&mut self, end_ns: u64) -> Result<(), QueryError> {
        if self.accept("AS") {
            self.expect("OF", "expected AS OF and a time")?;
            let (place, time_ns) = (self.next.place(), self.instant()?);
            if time_ns < end_ns {
                return Err(self.error(place, "AS OF must not be before the end of the interval"));
            }
            self.as_of = Some((time_ns, place));
        }
        Ok(())
    }

    fn instant(&mut self) -> Result<u64, QueryError> {
        let time = self.next.unquoted().and_then(|text| text.parse::<Timestamp>().ok());
        let time_ns = time.and_then(|time| u64::try_from(time.as_nanosecond()).ok()).ok_or_else(|| {
            self.unexpected(
                "expected a time with its offset, in single quotes, such as '2027-01-05T13:00:00Z'",
            )
        })?;
        self.take();
        Ok(time_ns)
    }

    fn anchor(&mut self) -> Result<Anchor, QueryError> {
        let text = self.next.unquoted().unwrap_or_default();
        let parts =
            text.split_once(' ').and_then(|(time, zone)| Some((Time::strptime("%H:%M", time).ok()?, zone)));
        let (time, zone) = parts.ok_or_else(|| {
            self.unexpected(
                "expected a time of day and its zone, in single quotes, such as '09:30 America/New_York'",
            )
        })?;
        let minutes = time.hour() as u16 * 60 + time.minute() as u16;
        Ok(Anchor { minutes, zone: zone.trim().to_owned(), place: self.take().place() })
    }

    fn length(&mut self) -> Result<Length, QueryError> {
        let text = self.next.text.to_ascii_lowercase();
        let picoseconds = UNITS
            .into_iter()
            .find_map(|(unit, millis, _)| {
                Some(parse_units(text.strip_suffix(unit)?).ok()?.saturating_mul(millis))
            })
            .ok_or_else(|| self.no_length())?;
        if picoseconds <= 0 || picoseconds % 1000 != 0 {
            return Err(self.unexpected("a duration must be a whole number of epochs, at least one"));
        }
        // Whatever saturates here is far past the limits that a plan checks.
        let duration = Duration::from_nanos(u64::try_from(picoseconds / 1000).unwrap_or(u64::MAX));
        Ok(Length { duration, place: self.take().place() })
    }

    /// Names the duration that was meant, where its unit stands apart or is spelt out.
    fn no_length(&self) -> QueryError {
        let number = self.next.text.trim_end_matches(char::is_alphabetic);
        let word = Token::after(self.text, self.next.start + number.len());
        let spelt = |name: &&str| word.is(name) || word.is(&format!("{name}s"));
        match UNITS.into_iter().find(|(unit, _, names)| word.is(unit) || names.iter().any(spelt)) {
            Some((unit, ..)) if parse_units(number).is_ok() => self
                .error(self.next.start..word.place().end, &format!("write this duration as {number}{unit}")),
            _ => self.unexpected("expected a duration with its unit, such as 500ms, 60s, 5m, 1h or 1d"),
        }
    }
}
