//! The messages of the commit protocol: all that a mediator can understand.
