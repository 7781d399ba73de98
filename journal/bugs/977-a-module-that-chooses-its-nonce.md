# Bug 977: `wrap-keys` failed on a module that demands a zeroed nonce

Such a module fills the nonce in itself, and refuses a buffer that holds anything. Always passing zeros would satisfy it, but SoftHSM would then *use* the zeros, and repeat a nonce under one GCM key.

So a random nonce is offered first. After a refusal zeros are offered, and the result counts only if the module has written over them. The file's format is unchanged.
This was tried with a shim in front of SoftHSM, and with no physical module.
