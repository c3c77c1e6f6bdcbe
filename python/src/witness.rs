//! Tells whether an object was dropped by an exception that passed through the code that held it.
//!
//! Python looks for signals just after a builtin such as `next` returns, so Ctrl-C can discard a result that has
//! been handed over and that no line of the application has seen. Nothing else shows that.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pyo3::exceptions::{PyGeneratorExit, PyKeyboardInterrupt, PyStopIteration, PySystemExit};
use pyo3::prelude::*;

/// Which exceptions count.
#[derive(Clone, Copy)]
pub enum Cause {
    /// Those that signals raise.
    Interrupt,
    /// Any that is not a generator's or an iterator's end.
    Failure,
}

/// The session's side of a [`Witness`].
#[derive(Clone, Default)]
pub struct Testimony(Arc<AtomicBool>);

impl Testimony {
    pub fn witness(&self, cause: Cause) -> Witness {
        Witness { testimony: self.clone(), cause }
    }

    pub fn was_unwound(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub fn clear(&self) {
        self.0.store(false, Ordering::Relaxed);
    }
}

/// Lives and dies with the Python object that holds it.
#[pyclass(frozen, module = "tickproof._native")]
pub struct Witness {
    testimony: Testimony,
    cause: Cause,
}

impl Drop for Witness {
    fn drop(&mut self) {
        Python::try_attach(|py| {
            let Some(error) = PyErr::take(py) else { return };
            let counts = match self.cause {
                Cause::Interrupt => {
                    error.is_instance_of::<PyKeyboardInterrupt>(py)
                        || error.is_instance_of::<PySystemExit>(py)
                }
                Cause::Failure => {
                    !error.is_instance_of::<PyGeneratorExit>(py)
                        && !error.is_instance_of::<PyStopIteration>(py)
                }
            };
            self.testimony.0.fetch_or(counts, Ordering::Relaxed);
            error.restore(py);
        });
    }
}
