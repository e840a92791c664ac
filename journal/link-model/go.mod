module link-model

go 1.24
