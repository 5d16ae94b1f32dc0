package sender
