//! The place after the results that the application has dealt with, in memory or in a file.

use std::io;
use std::path::Path;

use pyo3::prelude::*;
use tickproof_client::{Cursor, CursorFile, Epoch, Feed, Place};

use crate::errors::{cursor_error, query_error, value_error};

pub enum Bookmark {
    Memory(Cursor),
    File(CursorFile),
}

impl Bookmark {
    /// From a cursor's file, a place that the application has stored, or neither.
    pub fn open(
        path: Option<&Path>,
        stored: Option<&str>,
        feed: &Feed,
        queries: &[String],
    ) -> PyResult<Self> {
        match (path, stored) {
            (Some(_), Some(_)) => Err(value_error("give `cursor` or `place`, not both")),
            (Some(path), None) => CursorFile::open(path, feed, queries)
                .map(Self::File)
                .map_err(|error| cursor_error(format!("cursor {}", path.display()), error)),
            (None, Some(stored)) => Cursor::resume(stored.as_bytes(), feed, queries)
                .map(Self::Memory)
                .map_err(|error| cursor_error("place", error)),
            (None, None) => Cursor::new(feed, queries).map(Self::Memory).map_err(query_error),
        }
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

    pub fn advance(&mut self, query: usize, place: Place, lowest_serial: u32) -> io::Result<()> {
        match self {
            Self::Memory(cursor) => cursor.seek(query, place),
            Self::File(file) => file.advance(query, place, lowest_serial)?,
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
