//! Why a trace cannot be read or made.

use std::fmt;

/// Trying again never helps: the file or the options have to change.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct TraceError {
    pub code: TraceCode,
    /// Counted from 1. None if no one line is to blame.
    pub line: Option<u64>,
    /// What is wrong, and what to do about it.
    pub message: String,
}

impl TraceError {
    pub(super) fn new(code: TraceCode, message: impl Into<String>) -> Self {
        Self { code, line: None, message: message.into() }
    }

    pub(super) fn on_line(self, line: u64) -> Self {
        Self { line: Some(line), ..self }
    }
}

impl fmt::Display for TraceError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: ", self.code.as_str())?;
        if let Some(line) = self.line {
            write!(formatter, "line {line}: ")?;
        }
        formatter.write_str(&self.message)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TraceCode {
    Unreadable,
    Malformed,
    BadName,
    DuplicateName,
    UnknownName,
    BadAmount,
    BadLeg,
    BadFault,
    OutOfOrder,
    IdReused,
    BadOptions,
}

impl TraceCode {
    /// Stable, and listed in docs/develop/traces.md.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Unreadable => "TRACE_UNREADABLE",
            Self::Malformed => "TRACE_MALFORMED",
            Self::BadName => "TRACE_BAD_NAME",
            Self::DuplicateName => "TRACE_DUPLICATE_NAME",
            Self::UnknownName => "TRACE_UNKNOWN_NAME",
            Self::BadAmount => "TRACE_BAD_AMOUNT",
            Self::BadLeg => "TRACE_BAD_LEG",
            Self::BadFault => "TRACE_BAD_FAULT",
            Self::OutOfOrder => "TRACE_OUT_OF_ORDER",
            Self::IdReused => "TRACE_ID_REUSED",
            Self::BadOptions => "TRACE_BAD_OPTIONS",
        }
    }
}
