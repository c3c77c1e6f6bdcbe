//! The place after the results that the application has dealt with, in memory or in a file.

use std::io;
use std::path::Path;

use pyo3::prelude::*;
use tickproof_client::{Cursor, CursorFile, Epoch, Feed, Place, RecordFile, Start};

use crate::errors::{cursor_error, query_error, value_error};

pub enum Bookmark {
    Memory(Box<Cursor>),
    File(Box<CursorFile>),
}

impl Bookmark {
    /// From a cursor's file, a place that the application has stored, or neither. It changes no file but a missing
    /// one, and is of use once it [follows](Self::follow) `queries`.
    pub fn read(
        path: Option<&Path>,
        stored: Option<&str>,
        feed: &Feed,
        queries: &[String],
    ) -> PyResult<Self> {
        let new = Cursor::new(feed, queries).map_err(query_error)?;
        match (path, stored) {
            (Some(_), Some(_)) => Err(value_error("give `cursor` or `place`, not both")),
            (Some(path), None) => CursorFile::read(path, feed)
                .and_then(|file| {
                    file.cursor().follow(queries)?.check_sizes().map(|()| Self::File(file.into()))
                })
                .map_err(|error| cursor_error(format!("cursor {}", path.display()), error)),
            (None, Some(stored)) => Cursor::resume(stored.as_bytes(), feed, queries)
                .and_then(|cursor| cursor.check_sizes().map(|()| Self::Memory(cursor.into())))
                .map_err(|error| cursor_error("place", error)),
            (None, None) => Ok(Self::Memory(new.into())),
        }
    }

    /// See [`CursorFile::open_recording`].
    pub fn open_recording(&mut self, path: &Path, feed: &Feed) -> io::Result<RecordFile> {
        let cursor = self.cursor();
        let resumes = cursor.next_epochs().any(|epoch| epoch.is_some()) || cursor.resting().next().is_some();
        match self {
            Self::Memory(_) => RecordFile::open(path, feed, resumes),
            Self::File(file) => file.open_recording(path, feed, resumes),
        }
    }

    pub fn follow(&mut self, queries: &[String]) {
        if let Self::File(file) = self {
            *file.cursor_mut() = file.cursor().follow(queries).expect("that was tried when it was read");
        }
    }

    /// Adds a query, and says where it starts. If that fails, nothing has changed.
    pub fn add(&mut self, query: &str, wanted: Start) -> PyResult<Start> {
        let before = (wanted != Start::Now && matches!(self, Self::File(_))).then(|| self.cursor().clone());
        let cursor = self.cursor_mut();
        let number = cursor.add(query).map_err(query_error)?;
        let start = cursor.start(number, wanted);
        if let Some(before) = before {
            self.save().inspect_err(|_| *self.cursor_mut() = before)?;
        }
        Ok(start)
    }

    pub fn cursor(&self) -> &Cursor {
        match self {
            Self::Memory(cursor) => cursor,
            Self::File(file) => file.cursor(),
        }
    }

    pub fn cursor_mut(&mut self) -> &mut Cursor {
        match self {
            Self::Memory(cursor) => cursor,
            Self::File(file) => file.cursor_mut(),
        }
    }

    pub fn anchor(&mut self, query: usize, first: Epoch) -> io::Result<()> {
        match self {
            Self::Memory(cursor) => _ = cursor.anchor(query, first),
            Self::File(file) => file.anchor(query, first)?,
        }
        Ok(())
    }

    /// A place in memory is stored together with a result's effect, and so is never in doubt.
    pub fn hand_out(&mut self, query: usize, place: Place) -> io::Result<()> {
        match self {
            Self::Memory(_) => Ok(()),
            Self::File(file) => file.hand_out(query, place),
        }
    }

    /// A move past no result, as for `Unchanged`, need not wait for the disk.
    pub fn advance(
        &mut self,
        query: usize,
        place: Place,
        is_result: bool,
        lowest_serial: u32,
    ) -> io::Result<()> {
        match self {
            Self::Memory(cursor) => cursor.seek(query, place),
            Self::File(file) if is_result => file.advance(query, place, lowest_serial)?,
            Self::File(file) => file.advance_unsynced(query, place, lowest_serial)?,
        }
        Ok(())
    }

    /// See [`CursorFile::keep_up`].
    pub fn keep_up(&mut self, lowest_serial: u32) -> io::Result<()> {
        match self {
            Self::Memory(cursor) => _ = cursor.retire_keys(lowest_serial),
            Self::File(file) => file.keep_up(lowest_serial)?,
        }
        Ok(())
    }

    pub fn save(&mut self) -> io::Result<()> {
        match self {
            Self::Memory(_) => Ok(()),
            Self::File(file) => file.save(None),
        }
    }
}
