//! Splitting a trade into encrypted views, and opening them.
