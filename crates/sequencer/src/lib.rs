//! The replicated ordering service, which sees only ciphertext.
