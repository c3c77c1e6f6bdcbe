//! An async stream of verified sliding-window results.
